package dev.tideline.catalog.state;

import dev.tideline.columns.SqlState;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/** Whoever can own or be granted something, as one number: a user's id, or one of these. */
public final class Grantees {
    /** The admin who is in no catalog. */
    public static final long BUILT_IN = 0;

    public static final String BUILT_IN_NAME = "tideline";

    /** Every user. */
    public static final long PUBLIC = -1;

    private Grantees() {}

    /** Those who have the role. */
    public static long of(User.Role role) {
        return switch (role) {
            case READER -> -2;
            case WRITER -> -3;
            case ADMIN -> -4;
        };
    }

    /** Whether it is no user of the catalog's. */
    static boolean isFixed(long grantee) {
        return grantee == BUILT_IN || grantee == PUBLIC || isRole(grantee);
    }

    static boolean isRole(long grantee) {
        return grantee <= of(User.Role.READER) && grantee >= of(User.Role.ADMIN);
    }

    public static Optional<Long> find(String name, Users users) {
        return fixed().filter(grantee -> name(grantee, users).equals(name))
                .findFirst()
                .or(() -> users.find(name).map(User::id));
    }

    public static String name(long grantee, Users users) {
        if (grantee == BUILT_IN || grantee == PUBLIC) {
            return grantee == PUBLIC ? "public" : BUILT_IN_NAME;
        }
        return Stream.of(User.Role.values())
                .filter(role -> of(role) == grantee)
                .map(role -> role.name().toLowerCase(Locale.ROOT))
                .findFirst()
                .or(() -> users.find(grantee).map(User::name))
                .orElse("a dropped user");
    }

    static void require(long grantee, Users users) {
        if (fixed().noneMatch(known -> known == grantee) && users.find(grantee).isEmpty()) {
            throw new Refusal(SqlState.UNDEFINED_OBJECT, "a user that the statement names has been dropped");
        }
    }

    /** Whether it is that user or role, or a member of it. */
    public static boolean belongsTo(long grantee, long other, Users users) {
        return including(grantee, users).contains(other);
    }

    /** All that a grant can name to reach this one: itself, its groups and theirs, their roles, and everyone. */
    static Set<Long> including(long grantee, Users users) {
        return including(grantee, users, _ -> true);
    }

    /** Likewise, but only those that count, and that it reaches through such. */
    static Set<Long> including(long grantee, Users users, LongPredicate counts) {
        Set<Long> all = new HashSet<>(List.of(PUBLIC));
        Deque<Long> pending = new ArrayDeque<>(List.of(grantee));
        while (!pending.isEmpty()) {
            long next = pending.pop();
            if ((next == grantee || counts.test(next)) && all.add(next)) {
                pending.addAll(directlyAbove(next, next == grantee, users));
            }
        }
        return all;
    }

    /** A leaver's last groups are only for what it owns, and not for whoever may act for it. */
    private static List<Long> directlyAbove(long grantee, boolean isItself, Users users) {
        if (grantee == BUILT_IN) {
            return List.of(of(User.Role.ADMIN));
        }
        if (grantee == of(User.Role.ADMIN) || grantee == of(User.Role.WRITER)) {
            return List.of(of(User.Role.WRITER), of(User.Role.READER));
        }
        return users.find(grantee).stream()
                .flatMap(user -> Stream.concat(
                        isItself ? user.groups().stream() : users.groupsOf(user),
                        user.roles().stream().map(Grantees::of)))
                .toList();
    }

    private static Stream<Long> fixed() {
        return Stream.concat(
                Stream.of(BUILT_IN, PUBLIC), Stream.of(User.Role.values()).map(Grantees::of));
    }
}
