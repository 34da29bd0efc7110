package dev.tideline.sql.tree;

import dev.tideline.columns.table.Privilege;
import dev.tideline.sql.tree.FromNode.TableName;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A DELETE, an UPDATE or a MERGE. Each joins its target with some other rows, and takes the first action that applies to
 * each result.
 *
 * @param from the target, under any alias, and then the other items. For a MERGE it is one join, of the target with the source.
 * @param returning empty if there is no such clause
 */
public record Correction(
        Verb verb,
        TableName target,
        String alias,
        List<FromNode> from,
        @Nullable ExpressionNode where,
        List<Action> actions,
        List<SelectItem> returning) {
    public enum Verb {
        DELETE,
        UPDATE,
        MERGE
    }

    /** Which sides of the join a row has. */
    public enum Sides {
        BOTH,
        ONLY_TARGET,
        ONLY_SOURCE
    }

    public enum Effect {
        DELETE,
        UPDATE,
        INSERT,
        NOTHING
    }

    public record Action(
            Sides sides, @Nullable ExpressionNode condition, Effect effect, List<Assignment> assignments) {}

    /**
     * Values for some columns.
     *
     * @param columns empty for an INSERT that lists none
     * @param values one for each column, unless they come from a query
     */
    public record Assignment(
            List<String> columns,
            List<ExpressionNode> values,
            @Nullable QueryNode query) {}

    public boolean has(Effect effect) {
        return actions.stream().anyMatch(action -> action.effect() == effect);
    }

    /** At least one. SELECT is needed too if a column of the target is read. */
    public List<Privilege> privileges() {
        List<Privilege> needed = Stream.of(Effect.DELETE, Effect.UPDATE, Effect.INSERT)
                .filter(this::has)
                .map(effect -> Privilege.valueOf(effect.name()))
                .toList();
        return needed.isEmpty() ? List.of(Privilege.SELECT) : needed;
    }

    public boolean addsRows() {
        return has(Effect.UPDATE) || has(Effect.INSERT);
    }
}
