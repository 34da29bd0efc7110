package dev.tideline.server.session;

import dev.tideline.sql.LocationStatement;
import dev.tideline.sql.ObjectStatement;
import dev.tideline.sql.SourceStatement;
import dev.tideline.sql.Statement;

/** What a statement that changes something is to a load id. */
enum ChangeKind {
    WRITE,
    /** It takes nothing away, so a script may run it before its write, any number of times. */
    CREATE,
    /** Under an id, it must share the transaction of a write. */
    OTHER;

    static ChangeKind of(Statement statement) {
        return switch (statement) {
            case Statement.Truncate _ -> OTHER;
            case Statement.WritesRows _ -> WRITE;
            case Statement.CreateTable _,
                    Statement.CreateTableLike _,
                    Statement.CreateForeignTable _,
                    Statement.CreateView _,
                    Statement.CreateMaterializedView _,
                    Statement.CreateAggregate _,
                    Statement.AboutUsers.Create _,
                    Statement.ChangeLocations(LocationStatement.Create _),
                    Statement.ChangeSource(String _, SourceStatement.Create _),
                    Statement.ChangeObjects(ObjectStatement.CreateEnum _),
                    Statement.ChangeObjects(ObjectStatement.CreateSchema _),
                    Statement.ChangeObjects(ObjectStatement.CreatePolicy _),
                    Statement.ChangeObjects(ObjectStatement.CreateFunction _),
                    Statement.ChangeObjects(ObjectStatement.CreateIndex _) -> CREATE;
            default -> OTHER;
        };
    }
}
