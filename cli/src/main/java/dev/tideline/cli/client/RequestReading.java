package dev.tideline.cli.client;

import dev.tideline.cli.client.OpenRequest.Content;
import dev.tideline.cli.client.OpenRequest.Effect;
import dev.tideline.columns.SqlException;
import dev.tideline.server.session.EffectCalls;
import dev.tideline.server.wire.WireMessage;
import dev.tideline.sql.Statement;
import dev.tideline.sql.Statements;
import dev.tideline.sql.tree.ExpressionNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Works out from its messages the most that an {@link OpenRequest} may do. */
final class RequestReading {
    /** All that each of the session's statements may be, by name. */
    private final Map<String, Set<String>> prepared;

    /** Within one request, a Bind is reached only if every Parse before it has succeeded. */
    private final Map<String, String> parsed = new HashMap<>();

    /** The names that a PREPARE gives. It is read at its Bind, but may run after a later Parse. */
    private final Set<String> uncertain = new HashSet<>();

    private final List<Statement> statements = new ArrayList<>();
    private boolean isUnknown;
    private boolean resumesMidway = true;

    RequestReading(Map<String, Set<String>> prepared) {
        this.prepared = prepared;
    }

    void read(WireMessage sent) {
        WireMessage message = new WireMessage(sent.type(), sent.body());
        try {
            switch (message.type()) {
                case 'Q' -> parse(message.string()).forEach(this::add);
                case 'P' -> {
                    String name = message.string();
                    String text = message.string();
                    parsed.put(name, text);
                    mayBe(name, text);
                }
                case 'B' -> {
                    message.string(); // The portal.
                    named(message.string()).forEach(this::add);
                }
                case 'E' -> {
                    message.string();
                    resumesMidway &= message.int32() <= 0;
                }
                case 'D', 'C', 'H', 'S' -> {}
                default -> isUnknown = true;
            }
        } catch (SqlException _) {
            isUnknown = true;
        }
    }

    List<Statement> statements() {
        return statements;
    }

    Content content() {
        // Several share a transaction, and so its moment and perhaps its snapshot.
        long queries = statements.stream()
                .filter(statement -> statement instanceof Statement.Query || statement instanceof Statement.CopyTo)
                .count();
        return isUnknown
                ? Content.UNKNOWN
                : new Content(
                        statements.stream()
                                .map(RequestReading::effectOf)
                                .max(Comparator.naturalOrder())
                                .orElse(Effect.READS),
                        statements.stream().anyMatch(RequestReading::mayWrite),
                        resumesMidway && queries <= 1);
    }

    private void add(Statement statement) {
        if (statement instanceof Statement.Execute execute && prepared.containsKey(execute.name())) {
            // Another node works the arguments out again, at a later moment.
            resumesMidway &= execute.arguments().stream().allMatch(RequestReading::isConstant);
            named(execute.name()).forEach(this::addAsItIs);
        } else {
            addAsItIs(statement);
        }
    }

    private void addAsItIs(Statement statement) {
        statements.add(statement);
        if (statement instanceof Statement.Prepare prepare) {
            uncertain.add(prepare.name());
            mayBe(prepare.name(), prepare.text());
        }
        // A binary header goes with whichever row comes first.
        resumesMidway &=
                !(statement instanceof Statement.CopyTo copy && copy.format().binary());
    }

    private void mayBe(String name, String text) {
        prepared.computeIfAbsent(name, _ -> new LinkedHashSet<>()).add(text);
    }

    private List<Statement> named(String name) {
        String own = parsed.get(name);
        Set<String> texts =
                own == null || uncertain.contains(name) ? prepared.getOrDefault(name, Set.of()) : Set.of(own);
        return texts.stream().flatMap(text -> parse(text).stream()).toList();
    }

    private static List<Statement> parse(String text) {
        return Statements.locate(text).stream().map(Statements.Part::parse).toList();
    }

    private static boolean isConstant(ExpressionNode argument) {
        return switch (argument) {
            case ExpressionNode.NumberLiteral _,
                    ExpressionNode.StringLiteral _,
                    ExpressionNode.BooleanLiteral _,
                    ExpressionNode.NullLiteral _ -> true;
            case ExpressionNode.Cast cast -> isConstant(cast.value());
            case ExpressionNode.Prefix signed -> isConstant(signed.operand());
            default -> false;
        };
    }

    private static Effect effectOf(Statement statement) {
        return switch (statement) {
            case Statement.Query _ when EffectCalls.in(statement).isPresent() -> Effect.TIES;
            case Statement.CopyTo copy when copy.query() instanceof Statement.Subscribe -> Effect.TIES;
            case Statement.Query _, Statement.CopyTo _, Statement.ShowSetting _, Statement.Empty _ -> Effect.READS;
            case Statement.Prepare _, Statement.Deallocate _, Statement.ResetSetting _ -> Effect.READS;
            case Statement.SetSetting set ->
                set.name().equalsIgnoreCase("tideline.load_id") ? Effect.TIES : Effect.READS;
            case Statement.Explain explain -> effectOf(explain.subject());
            case Statement.WritesRows _ when !(statement instanceof Statement.CreateTableAs) -> Effect.WRITES;
            case Statement.Administers _, Statement.Operate _ -> Effect.WRITES;
            default -> Effect.TIES;
        };
    }

    private static boolean mayWrite(Statement statement) {
        return switch (statement) {
            // An EXECUTE is left only if it is not known what it names.
            case Statement.Change _, Statement.Operate _, Statement.Commit _, Statement.Execute _ -> true;
            case Statement.Explain explain -> mayWrite(explain.subject());
            case Statement.ReturnsRows _, Statement.SessionCommand _ ->
                EffectCalls.in(statement).isPresent();
        };
    }
}
