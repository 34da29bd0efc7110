package dev.tideline.server.access;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.CompanyDirectory;
import dev.tideline.catalog.state.User;
import dev.tideline.catalog.state.Users;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs people in with the directory's password, and makes users of them. Thread-safe. */
final class DirectoryLogins {
    private static final Logger LOG = LoggerFactory.getLogger(DirectoryLogins.class);

    /** A browser sends its password with each request, and the console asks every second. */
    private static final Duration REMEMBERED_FOR = Duration.ofSeconds(10);

    private record Remembered(Verifier verifier, Account account, long sinceNanos) {
        boolean isFresh() {
            return System.nanoTime() - sinceNanos < REMEMBERED_FOR.toNanos();
        }
    }

    private final Catalog catalog;
    private final Map<String, Remembered> remembered = new ConcurrentHashMap<>();

    DirectoryLogins(Catalog catalog) {
        this.catalog = catalog;
    }

    /** As {@link #logIn}, but one that succeeded a moment ago is not tried again. */
    Optional<Account> logInAgain(String name, String password) {
        remembered.values().removeIf(entry -> !entry.isFresh());
        Remembered known = remembered.get(name);
        if (known != null && known.verifier().accepts(password)) {
            return Optional.of(known.account());
        }
        Optional<Account> account = logIn(name, password);
        account.ifPresent(found -> Verifier.ofText(password)
                .ifPresent(verifier -> remembered.put(name, new Remembered(verifier, found, System.nanoTime()))));
        return account;
    }

    /** Empty if the name or the password is wrong. */
    Optional<Account> logIn(String written, String password) {
        Users users = catalog.users();
        // Lowered by itself, this letter would become two.
        String name = written.replace('İ', 'i').toLowerCase(Locale.ROOT);
        CompanyDirectory directory = users.directory().orElse(null);
        if (directory == null) {
            return Optional.empty();
        }
        Users.FollowDirectory found;
        try (LdapDirectory ldap = LdapDirectory.open(directory)) {
            LdapDirectory.Person person = ldap.find(written)
                    .or(() -> name.equals(written) ? Optional.empty() : ldap.find(name))
                    .orElse(null);
            if (person == null) {
                return Optional.empty();
            }
            String userName = userOf(person, users).orElse(name);
            found = new Users.FollowDirectory(
                    userName, person.identity(), ldap.groupsOf(person, users.directoryGroups()), true);
            if (!ldap.accepts(person, password)) {
                return Optional.empty();
            }
        } catch (SqlException trouble) {
            LOG.warn("{}", trouble.getMessage());
            throw new SqlException(
                    trouble.state(),
                    "The company's directory cannot be reached, so only users with a password of Tideline's own can log in. The node's log says why.");
        }
        if (found.groups().isEmpty()) {
            throw new SqlException(
                    SqlState.INVALID_AUTHORIZATION,
                    "\"%s\" is in none of the directory's groups that may use Tideline.".formatted(name));
        }
        UserChanges.usableName(found.name());
        if (users.isNews(found)) {
            catalog.submit(new Command.ChangeUsers(found)).orThrow();
            users = catalog.read().users();
        }
        return users.find(found.name()).map(user -> new Account(user.name(), user.id(), catalog));
    }

    /** A person with two addresses, or a new name, is still one user. */
    private static Optional<String> userOf(LdapDirectory.Person person, Users users) {
        return users.byName().values().stream()
                .filter(user -> user.attributes()
                        .person()
                        .filter(known -> known.identity().equals(person.identity()))
                        .isPresent())
                .map(User::name)
                .findFirst();
    }
}
