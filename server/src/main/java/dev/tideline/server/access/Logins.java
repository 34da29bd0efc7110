package dev.tideline.server.access;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.User;
import dev.tideline.catalog.state.Users;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.net.InetAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Who must prove what, on the SQL port and the HTTP port alike. */
public final class Logins {
    /**
     * Whoever satisfies the verifier is that account. Nobody satisfies a decoy, which has none.
     *
     * @param asksDirectory whether the directory must be shown the password instead
     */
    public record Challenge(Verifier verifier, Account account, boolean asksDirectory) {
        Challenge(Verifier verifier, Account account) {
            this(verifier, account, false);
        }
    }

    public interface Login<E extends Exception> {
        Account run() throws E;
    }

    /** @param sqlState empty if it succeeded */
    public record Attempt(Optional<Account> user, String address, String port, String sqlState) {}

    private static final Logger LOG = LoggerFactory.getLogger(Logins.class);

    private final Protection.Keys keys;
    private final LoginThrottle throttle = new LoginThrottle(System::nanoTime, Logins::sleep);
    private final WaitingLogins waiting = new WaitingLogins();
    private final String ownDecoyKey = Verifier.newDecoyKey();
    private volatile Catalog catalog;
    private volatile Consumer<Attempt> listener = _ -> {};
    private volatile DirectoryLogins directory;

    public Logins(Protection.Keys keys) {
        this.keys = keys;
    }

    /** Until this, only the built-in user is known. */
    public void findUsersIn(Catalog catalog) {
        this.directory = new DirectoryLogins(catalog);
        this.catalog = catalog;
    }

    public Account builtIn() {
        return Account.named(Account.BUILT_IN.name(), Account.BUILT_IN.id(), catalog);
    }

    /** A secured node takes nobody's word, even on loopback: a proxy there could be speaking for anyone. */
    public boolean needsNoPassword(String name, InetAddress from) {
        return name.equals(Account.BUILT_IN.name())
                && keys.credentials().isEmpty()
                && (from.isLoopbackAddress() || keys.password().isEmpty());
    }

    /** From the latest catalog, so a password stops working on all nodes at once. */
    public Challenge challenge(String name, InetAddress from) {
        if (!name.equals(Account.BUILT_IN.name())) {
            return waiting.await(from, () -> stored(name, from));
        }
        return keys.password()
                .map(verifier -> new Challenge(verifier, builtIn()))
                .orElseGet(() -> new Challenge(Verifier.decoy(name, ownDecoyKey), null));
    }

    /** Runs a whole login, and tells the listener how it went. */
    public <E extends Exception> Account recorded(String name, InetAddress from, String port, Login<E> login) throws E {
        try {
            Account account = login.run().from(from);
            listener.accept(new Attempt(Optional.of(account), account.address(), port, ""));
            return account;
        } catch (SqlException refusal) {
            listener.accept(new Attempt(
                    known(name), from.getHostAddress(), port, refusal.state().code()));
            throw refusal;
        }
    }

    /** For a login whose password was right, and which a limit on connections has then refused. */
    public void recordRefusal(Account account, String port, SqlException refusal) {
        listener.accept(new Attempt(
                Optional.of(account), account.address(), port, refusal.state().code()));
    }

    public void tell(Consumer<Attempt> other) {
        listener = other;
    }

    /** Other names are told to nobody, since people type passwords there. */
    private Optional<Account> known(String name) {
        if (name.equals(Account.BUILT_IN.name())) {
            return Optional.of(builtIn());
        }
        return catalog == null
                ? Optional.empty()
                : Stream.of(name, name.toLowerCase(Locale.ROOT))
                        .flatMap(each -> catalog.users().find(each).stream())
                        .findFirst()
                        .map(user -> new Account(user.name(), user.id(), catalog));
    }

    /** Every password is tested through this, which slows guessing down and logs it. */
    public boolean attempt(String name, InetAddress from, String port, BooleanSupplier isRight) {
        boolean right = waiting.await(from, () -> throttle.attempt(name, from, isRight));
        if (!right) {
            LOG.warn(
                    "Refused a login from {} on the {} port: wrong password for {}",
                    from.getHostAddress(),
                    port,
                    known(name).map(Account::name).orElse("an unknown user"));
        }
        return right;
    }

    /**
     * An {@link #attempt} at the directory. Empty if the name or the password is wrong.
     *
     * @param isRepeated whether the client sends its password with each request
     */
    public Optional<Account> askDirectory(
            String name, String password, InetAddress from, String port, boolean isRepeated) {
        AtomicReference<Optional<Account>> found = new AtomicReference<>(Optional.empty());
        // In any case it is the same name, and must get no more guesses.
        attempt(name.toLowerCase(Locale.ROOT), from, port, () -> {
            found.set((isRepeated ? directory.logInAgain(name, password) : directory.logIn(name, password))
                    .filter(account -> catalog.users()
                            .find(account.name())
                            .filter(user -> user.attributes().isValidAt(Instant.now()))
                            .isPresent()));
            return found.get().isPresent();
        });
        return found.get().map(this::admitted);
    }

    /** Call once the password has proved right, so that only its holder learns this. */
    public Account admitted(Account account) {
        if (!account.isBuiltIn()
                && catalog.users()
                        .find(account.name())
                        .filter(user -> !user.attributes().mayLogIn())
                        .isPresent()) {
            throw new SqlException(
                    SqlState.INVALID_AUTHORIZATION, "role \"" + account.name() + "\" is not permitted to log in");
        }
        return account;
    }

    /** By the users as this node knows them, which a stored user's login has just brought up to date. */
    public long signOuts(Account account) {
        return catalog == null ? 0 : catalog.users().signOuts().getOrDefault(account.id(), 0L);
    }

    /** On every node, and in every browser. */
    public void signOut(Account account) {
        requireCatalog();
        catalog.submit(new Command.ChangeUsers(new Users.SignOut(account.id()))).orThrow();
    }

    private void requireCatalog() {
        if (catalog == null) {
            throw new SqlException(SqlState.STARTING_UP, "This node is starting, or catching up with its cluster.");
        }
    }

    private static void sleep(long nanos) {
        try {
            Thread.sleep(Duration.ofNanos(nanos));
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new SqlException(SqlState.CANCELLED, "The login was cancelled.");
        }
    }

    private Challenge stored(String name, InetAddress from) {
        requireCatalog();
        Users users = catalog.readUsers();
        // For real names too, so that the work tells nothing.
        Verifier decoy = Verifier.decoy(name, users.decoyKey().orElseGet(this::agreeOnDecoyKey));
        return users.find(name)
                .filter(user -> user.attributes().isValidAt(Instant.now()))
                .flatMap(user -> user.verifier()
                        .map(text -> new Challenge(Verifier.of(text), new Account(name, user.id(), catalog))))
                .orElseGet(() -> new Challenge(decoy, null, asksDirectory(name, users, from)));
    }

    /** A password never crosses a network in the clear. */
    private boolean asksDirectory(String name, Users users, InetAddress from) {
        return users.directory().isPresent()
                && users.find(name).flatMap(User::verifier).isEmpty()
                && (keys.credentials().isPresent() || from.isLoopbackAddress());
    }

    /** A catalog that takes no writes must not keep users out, nor a slow node, so this node's own key serves meanwhile. */
    private String agreeOnDecoyKey() {
        if (catalog.isSlow(catalog.self())) {
            return ownDecoyKey;
        }
        try {
            catalog.submit(new Command.ChangeUsers(new Users.OfferDecoyKey(ownDecoyKey)))
                    .orThrow();
        } catch (SqlException failure) {
            LOG.warn(
                    "The next login will try again to save a key for the salts of unknown users: {}",
                    failure.getMessage());
        }
        return catalog.users().decoyKey().orElse(ownDecoyKey);
    }
}
