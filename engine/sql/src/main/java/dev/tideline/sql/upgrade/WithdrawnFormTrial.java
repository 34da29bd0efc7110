package dev.tideline.sql.upgrade;

import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Privilege;
import dev.tideline.plan.Expression;
import dev.tideline.sql.Planner;
import dev.tideline.sql.Statement;
import dev.tideline.sql.Statements;
import dev.tideline.sql.bind.Binding;
import dev.tideline.sql.bind.Namespace;
import dev.tideline.sql.typing.WithdrawnForm;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * Binds a view of the last release, which needs no translation, to find a {@link WithdrawnForm} in it. No session reads it here,
 * so the catalog's functions know nothing, and any other error says nothing of the view.
 */
record WithdrawnFormTrial(String query, Planner.Context context) implements Namespace {
    ViewUpgrade.Outcome outcome(List<Column> recorded, UnaryOperator<Expression> folder) {
        try {
            List<Column> today = new Planner(folder)
                    .plan((Statement.Query) Statements.parse("TABLE v"), context.within(this))
                    .columns();
            for (int index = 0; index < Math.min(recorded.size(), today.size()); index++) {
                Column was = recorded.get(index);
                // As with a time || '{}', whose constant was taken for an array.
                if (was.type().isArray() && today.get(index).type().equals(Type.TEXT)) {
                    return ViewUpgrade.Lost.ofType(was.name(), was.type(), Type.TEXT);
                }
            }
        } catch (SqlException error) {
            if (WithdrawnForm.caused(error)) {
                return new ViewUpgrade.Lost(String.valueOf(error.getMessage()));
            }
            if (!Binding.mayBeOfTypes(error)) {
                throw error;
            }
        }
        return new ViewUpgrade.Kept(query);
    }

    @Override
    public Optional<Found> find(String written) {
        return Optional.of(new View(
                written,
                query,
                List.of(),
                false,
                Optional.empty(),
                context.names(),
                List.of(),
                Trial.aggregatesIn(query, context),
                false));
    }

    @Override
    public List<Routine> routines(String name) {
        return context.names().routines(name);
    }

    @Override
    public Map<String, String> facts(String subject) {
        return Map.of();
    }

    @Override
    public boolean hasAny(String user, String written, List<Privilege> privileges) {
        return true;
    }
}
