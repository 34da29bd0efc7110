package dev.tideline.cli.client;

import dev.tideline.server.wire.WireMessage;
import dev.tideline.sql.ObjectStatement;
import dev.tideline.sql.Statement;
import dev.tideline.sql.Statement.AboutUsers;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The passwords that a session has given its own user since its last login, since a move is a login too. A change may have been
 * rolled back, or have failed, so only a login tells which of them holds. For one thread.
 */
final class OwnPasswords {
    /** Each wrong one counts as a guess. */
    private static final int MOST = 3;

    private final String user;
    private final List<String> newestFirst = new ArrayList<>();

    OwnPasswords(String user) {
        this.user = user;
    }

    /** Whether it says that a statement has changed a user. */
    static boolean isWorthALook(WireMessage reply) {
        return reply.type() == 'C'
                && new WireMessage('C', reply.body()).string().equals("ALTER ROLE");
    }

    void learnFrom(List<Statement> statements) {
        for (Statement statement : statements) {
            changeIn(statement)
                    .filter(change -> change.name()
                            .map(name -> name.equals(user) || name.equals(ObjectStatement.SESSION_USER))
                            .orElse(true))
                    .flatMap(AboutUsers.SetPassword::password)
                    .ifPresent(password -> add(password.text()));
        }
    }

    List<String> newestFirst() {
        return List.copyOf(newestFirst);
    }

    void forget() {
        newestFirst.clear();
    }

    private void add(String password) {
        newestFirst.remove(password);
        newestFirst.addFirst(password);
        if (newestFirst.size() > MOST) {
            newestFirst.removeLast();
        }
    }

    private static Optional<AboutUsers.SetPassword> changeIn(Statement statement) {
        return switch (statement) {
            case AboutUsers.SetPassword change -> Optional.of(change);
            case AboutUsers.Alter change -> change.password();
            default -> Optional.empty();
        };
    }
}
