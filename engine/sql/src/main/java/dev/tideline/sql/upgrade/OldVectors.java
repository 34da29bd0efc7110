package dev.tideline.sql.upgrade;

import dev.tideline.columns.Type;
import dev.tideline.sql.tree.ExpressionNode;
import dev.tideline.sql.tree.ExpressionNode.Between;
import dev.tideline.sql.tree.ExpressionNode.Case;
import dev.tideline.sql.tree.ExpressionNode.Comparison;
import dev.tideline.sql.tree.ExpressionNode.FunctionCall;
import dev.tideline.sql.tree.ExpressionNode.InList;
import dev.tideline.sql.tree.ExpressionNode.Subscript;
import dev.tideline.sql.tree.Span;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** 55de217c made an ordinary array of an INT2VECTOR or an OIDVECTOR in any coalesce, and in a CASE beside an array. */
final class OldVectors {
    private OldVectors() {}

    static WithdrawnFormTrial asArrays(WithdrawnFormTrial trial) {
        TextEdits text = new TextEdits(trial.query(), false);
        return sliced(
                trial, text, argumentsOfCoalesce(text), resultsOfCases(text).toList());
    }

    /** What has just become an array may meet another vector, which 55de217c then converted too. */
    private static WithdrawnFormTrial besideNewArrays(WithdrawnFormTrial trial) {
        if (trial.outcome(List.of()) instanceof ViewUpgrade.Kept) {
            return trial;
        }
        TextEdits text = new TextEdits(trial.query(), false);
        return sliced(
                trial,
                text,
                List.of(),
                Stream.concat(resultsOfCases(text), compared(text)).toList());
    }

    private static Stream<List<Span>> compared(TextEdits text) {
        Stream<Stream<ExpressionNode>> ofCases = text.find(Case.class).stream()
                .filter(choice -> choice.operand() != null)
                .map(choice -> Stream.concat(
                        Stream.of(choice.operand()),
                        choice.branches().stream().flatMap(branch -> branch.tests().stream())));
        Stream<Stream<ExpressionNode>> ofTests = Stream.of(Comparison.class, InList.class, Between.class)
                .flatMap(form -> text.find(form).stream())
                .map(test -> test.children().stream().map(ExpressionNode.class::cast));
        return Stream.concat(ofCases, ofTests).map(OldVectors::candidates);
    }

    /** Slices the vectors among the given parts, and those in each group that holds an array. */
    private static WithdrawnFormTrial sliced(
            WithdrawnFormTrial trial, TextEdits text, List<Span> parts, List<List<Span>> groups) {
        List<Span> converted = new ArrayList<>(parts);
        Map<Span, Type> types =
                trial.typesOf(Stream.concat(converted.stream(), groups.stream().flatMap(List::stream))
                        .toList());
        groups.stream()
                .filter(results -> results.stream()
                        .anyMatch(
                                result -> types.getOrDefault(result, Type.TEXT).isArray()))
                .forEach(converted::addAll);
        converted.stream()
                .filter(part -> isVector(types.getOrDefault(part, Type.TEXT)))
                .sorted(Comparator.comparingInt(part -> part.start() - part.end()))
                .forEach(vector -> text.enclose(vector, " (", ")[:]"));
        String edited = text.edited();
        return edited.equals(trial.query()) ? trial : besideNewArrays(trial.of(edited));
    }

    /** A subscript of a coalesce took the wrong element, so that is not kept. */
    private static List<Span> argumentsOfCoalesce(TextEdits text) {
        Set<Integer> subscripted = text.find(Subscript.class).stream()
                .map(element -> element.value().span().caret())
                .collect(Collectors.toSet());
        return candidates(text.find(FunctionCall.class).stream()
                .filter(call -> call.name().equals("coalesce")
                        && !subscripted.contains(call.span().caret()))
                .flatMap(call -> call.arguments().stream()));
    }

    private static Stream<List<Span>> resultsOfCases(TextEdits text) {
        return text.find(Case.class).stream().map(OldVectors::results);
    }

    private static List<Span> results(Case choice) {
        return candidates(Stream.concat(
                choice.branches().stream().map(Case.When::result), Stream.ofNullable(choice.otherwise())));
    }

    /** Most are plain constants, which need no probe. */
    private static List<Span> candidates(Stream<ExpressionNode> values) {
        return values.filter(value -> value instanceof ExpressionNode.ColumnName
                        || !value.children().isEmpty())
                .map(ExpressionNode::span)
                .toList();
    }

    private static boolean isVector(Type type) {
        return !type.equals(type.asArray());
    }
}
