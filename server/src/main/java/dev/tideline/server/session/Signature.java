package dev.tideline.server.session;

import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import java.util.List;
import java.util.Optional;

/** What a statement takes, and what it returns if it returns rows. */
public record Signature(List<Type> parameterTypes, Optional<List<Column>> columns) {
    public Signature returning(Optional<List<Column>> other) {
        return new Signature(parameterTypes, other);
    }
}
