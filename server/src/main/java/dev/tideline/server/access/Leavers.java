package dev.tideline.server.access;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Outcome;
import dev.tideline.catalog.state.User;
import dev.tideline.catalog.state.Users;
import dev.tideline.columns.SqlException;
import dev.tideline.dataflow.protocol.Errors;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps users as the directory has them. The catalog's leader asks about each, three times in every {@code leave_within}, and
 * every node ends the sessions of those who have left.
 */
public final class Leavers {
    private static final Logger LOG = LoggerFactory.getLogger(Leavers.class);
    private static final Duration LOOK_EVERY = Duration.ofSeconds(1);
    private static final int SWEEPS_IN_THE_BOUND = 3;

    private final Catalog catalog;
    private final Backends backends;
    private volatile boolean lastSweepFailed;

    public Leavers(Catalog catalog, Backends backends) {
        this.catalog = catalog;
        this.backends = backends;
    }

    /** Only the leader says so. */
    public boolean cannotReachDirectory() {
        return lastSweepFailed && isLeader();
    }

    public void start() {
        Thread.ofPlatform().name("leavers").daemon().start(() -> {
            long sweptNanos = System.nanoTime() - Duration.ofDays(1).toNanos();
            while (true) {
                LockSupport.parkNanos(LOOK_EVERY.toNanos());
                try {
                    Users users = catalog.local().users();
                    endSessionsOfLeavers(users);
                    long everyNanos = users.directory()
                            .map(known -> Duration.ofSeconds(known.leaveSeconds())
                                    .dividedBy(SWEEPS_IN_THE_BOUND)
                                    .minus(LOOK_EVERY)
                                    .toNanos())
                            .orElse(0L);
                    if (isLeader() && System.nanoTime() - sweptNanos >= everyNanos) {
                        sweptNanos = System.nanoTime();
                        sweep(users);
                        lastSweepFailed = false;
                    }
                } catch (RuntimeException | OutOfMemoryError failure) {
                    lastSweepFailed = true;
                    LOG.warn(
                            "Could not ask the directory who has left: {}",
                            Errors.forClient("The search for leavers", failure).getMessage());
                }
            }
        });
    }

    private boolean isLeader() {
        return catalog.leader().orElse(-1) == catalog.self();
    }

    private void endSessionsOfLeavers(Users users) {
        Set<Long> left = users.byName().values().stream()
                .filter(user -> user.attributes().hasLeft())
                .map(User::id)
                .collect(Collectors.toSet());
        if (!left.isEmpty()) {
            backends.endSessionsOf(left);
        }
    }

    /** Without a directory, all of its people have left. */
    private void sweep(Users users) {
        List<User> people = users.byName().values().stream()
                .filter(user -> user.attributes().person().isPresent())
                .toList();
        if (users.directory().isEmpty()) {
            people.forEach(user -> tell(users, asLeaver(user)));
            return;
        }
        Map<Long, String> linked = users.directoryGroups();
        SqlException trouble = null;
        // Trouble with one person must not keep the others in. With the directory itself, it shows as the next
        // connection fails.
        for (Iterator<User> rest = people.iterator(); ; ) {
            try (LdapDirectory ldap = LdapDirectory.open(users.directory().get())) {
                try {
                    while (rest.hasNext()) {
                        tell(users, lookUp(rest.next(), ldap, linked));
                    }
                    break;
                } catch (SqlException failure) {
                    trouble = failure;
                }
            }
        }
        if (trouble != null) {
            throw trouble;
        }
    }

    private static Users.FollowDirectory lookUp(User user, LdapDirectory ldap, Map<Long, String> linked) {
        return ldap.findAgain(user.name(), identityOf(user))
                .map(person ->
                        new Users.FollowDirectory(user.name(), person.identity(), ldap.groupsOf(person, linked), false))
                .orElseGet(() -> asLeaver(user));
    }

    private static String identityOf(User user) {
        return user.attributes().person().orElseThrow().identity();
    }

    private static Users.FollowDirectory asLeaver(User user) {
        return new Users.FollowDirectory(user.name(), identityOf(user), List.of(), false);
    }

    /** A refusal means that an admin has just changed the user, and the next sweep will see how. */
    private void tell(Users users, Users.FollowDirectory found) {
        if (users.isNews(found) && catalog.submit(new Command.ChangeUsers(found)) instanceof Outcome.Saved) {
            LOG.info(
                    "The directory now has {} in {} of the linked groups",
                    found.name(),
                    found.groups().size());
        }
    }
}
