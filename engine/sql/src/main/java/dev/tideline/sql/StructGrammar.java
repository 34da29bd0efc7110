package dev.tideline.sql;

import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.sql.parse.TypeGrammar;
import dev.tideline.sql.syntax.Tokens;
import dev.tideline.sql.syntax.TypeName;
import java.util.List;

/** Reads a column's type STRUCT(name type, ...), which is a JSONB whose fields have types. */
final class StructGrammar {
    private StructGrammar() {}

    static boolean sees(Tokens tokens) {
        return tokens.peek().is("struct") && tokens.peek(1).is("(");
    }

    static Type read(Tokens tokens) {
        return read(tokens, 1);
    }

    private static Type read(Tokens tokens, int depth) {
        if (depth > Type.MAX_STRUCT_DEPTH) {
            throw SqlException.notSupported("A STRUCT of over " + Type.MAX_STRUCT_DEPTH + " levels");
        }
        tokens.name();
        List<Column> fields = tokens.list(
                () -> new Column(tokens.name(), sees(tokens) ? read(tokens, depth + 1) : plain(tokens), true));
        if (fields.stream().map(Column::name).distinct().count() < fields.size()) {
            throw new SqlException(SqlState.DUPLICATE_COLUMN, "a STRUCT has two fields of one name");
        }
        fields.forEach(Column::requireStorable);
        return Type.struct(fields);
    }

    private static Type plain(Tokens tokens) {
        TypeName name = TypeGrammar.type(tokens).plain();
        if (name.type().element().kind() == Type.Kind.BPCHAR
                || (!name.modifiers().isEmpty() && !name.type().element().isDecimal())) {
            throw SqlException.notSupported("The type " + name + " in a STRUCT");
        }
        return name.type();
    }
}
