package dev.tideline.catalog.state;

import dev.tideline.catalog.state.User.Role;
import dev.tideline.columns.Since;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.Cells;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * All users, by name, the limits on their queries, and the rules for changing them.
 *
 * @param dropped the ids of former users, while load ids that an earlier release kept by user may be theirs
 * @param decoyKey the secret from which all nodes make the salts of names that cannot log in. The first login sets it.
 * @param signOuts by user id, how often each has signed out of the console
 */
public record Users(
        Map<String, User> byName,
        List<Limit> limits,
        @Since(6) List<Long> dropped,
        @Since(9) Optional<String> decoyKey,
        @Since(13) Map<Long, Long> signOuts,
        @Since(13) List<DefaultSetting> defaults,
        @Since(13) Optional<CompanyDirectory> directory,
        @Since(13) Optional<AuditNotes> audit) {
    static final Users NONE = new Users(Map.of(), List.of());

    private static final int MOST_DEFAULTS = 30;

    public Users(Map<String, User> byName, List<Limit> limits) {
        this(byName, limits, List.of(), Optional.empty(), Map.of(), List.of(), Optional.empty(), Optional.empty());
    }

    public sealed interface Change {}

    public record Create(String name, Optional<String> verifier, List<Role> roles) implements Change {}

    public record Drop(List<String> names, boolean ifExists) implements Change {}

    public record SetPassword(String name, Optional<String> verifier) implements Change {}

    /** A revocation, unless {@code granted}. */
    public record Grant(List<String> names, List<Role> roles, boolean granted) implements Change {}

    /** Makes users members of groups, or with {@code granted} false, no longer. */
    @Since(6)
    public record Join(List<String> names, List<String> groups, boolean granted) implements Change {}

    /** Without a name it is for everyone, and without a value it goes back to the default. */
    public record SetLimit(Limit.Kind kind, Optional<String> name, Optional<Integer> value) implements Change {}

    /**
     * Changes those attributes that are present.
     *
     * @param validUntil {@link Long#MAX_VALUE} for ever
     */
    @Since(13)
    public record SetProfile(
            String name, Optional<Boolean> mayLogIn, Optional<Long> validUntil, Optional<Boolean> bypassesPolicies)
            implements Change {
        private Profile appliedTo(Profile old) {
            return new Profile(
                    mayLogIn.orElse(old.mayLogIn()),
                    validUntil.or(old::validUntil).filter(end -> end != Long.MAX_VALUE),
                    bypassesPolicies.orElse(old.bypassesPolicies()),
                    old.entry());
        }
    }

    /** As {@link SetLimit}, for all who have a role. */
    @Since(13)
    public record SetRoleLimit(Limit.Kind kind, Role role, Optional<Integer> value) implements Change {}

    /**
     * Without a value it is reset, and without a setting all are.
     *
     * @param grantee the name of one of {@link Grantees}
     * @param isOwn whether that one sets it for itself
     */
    @Since(13)
    public record SetDefault(
            String grantee,
            Optional<String> setting,
            Optional<String> value,
            @Since(14) boolean isOwn) implements Change {}

    @Since(13)
    public record SetDirectory(Optional<CompanyDirectory> directory) implements Change {}

    /** Makes a user or a group the directory's, or with no entry, this cluster's own again. */
    @Since(13)
    public record Link(String name, Optional<Profile.DirectoryEntry> entry) implements Change {}

    /**
     * What the directory has said of a person.
     *
     * @param groups the ids of the linked groups that they are in
     * @param mayBeNew whether they have just logged in
     * @param keepsLastGroups false in the logs of revision 13, which took a leaver out of the linked groups
     */
    @Since(13)
    public record FollowDirectory(
            String name,
            String identity,
            List<Long> groups,
            boolean mayBeNew,
            @Since(14) boolean keepsLastGroups) implements Change {
        public FollowDirectory(String name, String identity, List<Long> groups, boolean mayBeNew) {
            this(name, identity, groups, mayBeNew, true);
        }
    }

    @Since(13)
    public record Note(AuditEvent event) implements Change {}

    /** More tables for the latest {@link Note}, which is of the same statement. */
    @Since(14)
    public record NoteTables(List<String> tables) implements Change {}

    /** For the commit that adds them to the audit trail's table. */
    @Since(13)
    public record ForgetNotes(long first, int count) implements Change {}

    /** Only the first changes anything. */
    @Since(9)
    public record OfferDecoyKey(String key) implements Change {}

    /** Ends what any browser remembers of this user, who may be the built-in one. */
    @Since(13)
    public record SignOut(long user) implements Change {}

    /** Among several cells a query mostly waits for the slowest, so by default twice as many run. */
    public int seats(int nodeCount) {
        return setLimit(Limit.Kind.SEATS, Limit.EVERYONE)
                .orElse(Limit.Kind.SEATS.initial * Math.min(2, Cells.count(nodeCount)));
    }

    public int limit(Limit.Kind kind, long user) {
        return setLimit(kind, user).orElse(kind.initial);
    }

    private Optional<Integer> setLimit(Limit.Kind kind, long user) {
        return limits.stream()
                .filter(limit -> limit.kind() == kind && (limit.user() == user || limit.user() == Limit.EVERYONE))
                .max(Comparator.comparingLong(Limit::user))
                .map(Limit::value);
    }

    /** Those that are set for the user, or for a group that it is in. */
    public List<Limit> limitsOver(Limit.Kind kind, long user) {
        List<Limit> all = limits.stream()
                .filter(limit -> limit.kind() == kind && limit.user() != Limit.EVERYONE)
                .toList();
        Set<Long> above = all.isEmpty() ? Set.of() : withItsGroups(user);
        return all.stream().filter(limit -> above.contains(limit.user())).toList();
    }

    /** Those whose defaults and limits reach the user. To act for someone who logs in is not to be in a group. */
    private Set<Long> withItsGroups(long user) {
        return Grantees.including(user, this, this::isGroup);
    }

    private boolean isGroup(long grantee) {
        return find(grantee)
                .filter(user -> user.verifier().isPresent()
                        || user.attributes().person().isPresent())
                .isEmpty();
    }

    /** The ids of these users, and of the members of those that are groups, at any depth. */
    public Set<Long> within(List<Long> users) {
        Set<Long> all = new HashSet<>(users.stream().filter(this::isGroup).toList());
        for (int before = 0; before < all.size(); ) {
            before = all.size();
            byName.values().stream()
                    .filter(user -> user.groups().stream().anyMatch(group -> all.contains(group) && isGroup(group))
                            || Stream.of(Role.values())
                                    .anyMatch(role -> user.has(role) && all.contains(Grantees.of(role))))
                    .forEach(user -> all.add(user.id()));
        }
        all.addAll(users);
        return all;
    }

    /** The user's own, or else the least of those over it, or else everyone's. Zero is none. */
    public Duration longestStatement(long user) {
        Limit.Kind kind = Limit.Kind.MAX_STATEMENT_TIMEOUT;
        List<Limit> over = limitsOver(kind, user);
        return Duration.ofMillis(over.stream()
                .filter(limit -> limit.user() == user)
                .findAny()
                .or(() -> over.stream()
                        .min(Comparator.comparingInt(limit -> limit.value() == 0 ? Integer.MAX_VALUE : limit.value())))
                .map(Limit::value)
                .orElseGet(() -> limit(kind, Limit.EVERYONE)));
    }

    /** Its own win over its groups', those over its roles', and those over everyone's. Among groups, the last that was set wins. */
    public Map<String, String> defaultsOf(long user) {
        Set<Long> above = defaults.isEmpty() ? Set.of() : withItsGroups(user);
        Map<String, String> values = new LinkedHashMap<>();
        defaults.stream()
                .filter(setting -> setting.isOwn() ? setting.grantee() == user : above.contains(setting.grantee()))
                .sorted(Comparator.comparingLong(setting -> setting.grantee() == user
                        ? Long.MAX_VALUE
                        : Grantees.isFixed(setting.grantee()) ? -setting.grantee() : Long.MAX_VALUE - 1))
                .forEachOrdered(setting -> values.put(setting.name(), setting.value()));
        return values;
    }

    /** The distinguished names of the groups that are linked to the directory's, by id. */
    public Map<Long, String> directoryGroups() {
        Map<Long, String> linked = new TreeMap<>();
        byName.values()
                .forEach(user ->
                        user.attributes().group().ifPresent(group -> linked.put(user.id(), group.distinguishedName())));
        return linked;
    }

    /** Those that the user is directly in. A leaver's last linked groups are only for what it owns, and do not count. */
    public Stream<Long> groupsOf(User user) {
        return user.attributes().hasLeft() ? new DirectoryRules(this).unlinkedGroups(user) : user.groups().stream();
    }

    /** Whether the catalog has yet to hear this. */
    public boolean isNews(FollowDirectory found) {
        User old = byName.get(found.name());
        if (old == null) {
            return found.mayBeNew();
        }
        User followed = new DirectoryRules(this).follow(found, 0);
        return !followed.attributes().equals(old.attributes())
                || !Set.copyOf(followed.groups()).equals(Set.copyOf(old.groups()));
    }

    public Optional<User> find(String name) {
        return Optional.ofNullable(byName.get(name));
    }

    public Optional<User> find(long id) {
        return byName.values().stream().filter(user -> user.id() == id).findFirst();
    }

    Set<Long> ids() {
        return byName.values().stream().map(User::id).collect(Collectors.toSet());
    }

    public AuditNotes notes() {
        return audit.orElse(AuditNotes.NONE);
    }

    /** Zero if there is no audit trail. */
    public Duration auditKeptFor() {
        return Duration.ofSeconds(limit(Limit.Kind.KEEP_AUDIT, Limit.EVERYONE));
    }

    private Users with(AuditNotes changed) {
        return new Users(byName, limits, dropped, decoyKey, signOuts, defaults, directory, Optional.of(changed));
    }

    Users withDropped(List<Long> changed) {
        return new Users(byName, limits, changed, decoyKey, signOuts, defaults, directory, audit);
    }

    /** @param underOwners see {@link Rights#heedsOwners} */
    Users apply(Change change, long newId, boolean underOwners) {
        Map<String, User> next = new TreeMap<>(byName);
        List<Limit> nextLimits = new ArrayList<>(limits);
        List<DefaultSetting> nextDefaults = new ArrayList<>(defaults);
        Map<Long, Long> nextSignOuts = new TreeMap<>(signOuts);
        switch (change) {
            case OfferDecoyKey(String key) -> {
                return decoyKey.isPresent()
                        ? this
                        : new Users(byName, limits, dropped, Optional.of(key), signOuts, defaults, directory, audit);
            }
            case SetDirectory(Optional<CompanyDirectory> changed) -> {
                return new Users(byName, limits, dropped, decoyKey, signOuts, defaults, changed, audit);
            }
            case Link link -> next.put(link.name(), new DirectoryRules(this).link(existing(link.name()), link.entry()));
            case FollowDirectory found -> next.put(found.name(), new DirectoryRules(this).follow(found, newId));
            case SetRoleLimit(Limit.Kind kind, Role role, Optional<Integer> value) -> {
                nextLimits.removeIf(limit -> limit.kind() == kind && limit.user() == Grantees.of(role));
                value.ifPresent(most -> nextLimits.add(new Limit(kind, Grantees.of(role), Math.max(most, 0))));
            }
            case SetDefault set -> {
                long grantee = Grantees.find(set.grantee(), this)
                        .orElseGet(() -> existing(set.grantee()).id());
                nextDefaults.removeIf(old -> old.grantee() == grantee
                        && set.setting().map(old.name()::equals).orElse(true));
                if (set.value().isPresent()
                        && nextDefaults.stream()
                                        .filter(old -> old.grantee() == grantee)
                                        .count()
                                >= MOST_DEFAULTS) {
                    throw new Refusal(
                            SqlState.RESOURCE_LIMIT, "A role may have %d default settings.".formatted(MOST_DEFAULTS));
                }
                set.value()
                        .ifPresent(value -> nextDefaults.add(
                                new DefaultSetting(grantee, set.setting().orElseThrow(), value, set.isOwn())));
            }
            case Note(AuditEvent event) -> {
                return with(notes().plus(event));
            }
            case NoteTables(List<String> tables) -> {
                return with(notes().withMoreTables(tables));
            }
            case ForgetNotes forget -> {
                return with(notes().without(forget));
            }
            case SignOut(long user) -> nextSignOuts.merge(user, 1L, Long::sum);
            case SetLimit(Limit.Kind kind, Optional<String> name, Optional<Integer> value) -> {
                long user = name.map(given -> existing(given).id()).orElse(Limit.EVERYONE);
                nextLimits.removeIf(limit -> limit.kind() == kind && limit.user() == user);
                value.ifPresent(most -> nextLimits.add(new Limit(kind, user, Math.max(most, 0))));
            }
            case Create(String name, Optional<String> verifier, List<Role> roles) -> {
                if (next.put(
                                name,
                                new User(
                                        newId,
                                        name,
                                        verifier,
                                        rolesWhere(roles::contains),
                                        List.of(),
                                        underOwners,
                                        Optional.empty()))
                        != null) {
                    throw new Refusal(SqlState.DUPLICATE_OBJECT, "user \"" + name + "\" already exists");
                }
            }
            case Drop(List<String> names, boolean ifExists) ->
                names.forEach(
                        name -> next.remove(ifExists ? name : existing(name).name()));
            case SetProfile set -> {
                User old = existing(set.name());
                next.put(set.name(), old.withProfile(set.appliedTo(old.attributes())));
            }
            case SetPassword(String name, Optional<String> verifier) -> {
                if (verifier.isPresent() && existing(name).attributes().entry().isPresent()) {
                    throw new Refusal(
                            SqlState.WRONG_STATE,
                            "\"" + name + "\" is from the directory, and can have no password here");
                }
                next.put(name, existing(name).withVerifier(verifier));
            }
            case Join(List<String> names, List<String> groups, boolean granted) ->
                names.forEach(name -> next.put(name, joined(existing(name), groups, granted)));
            case Grant(List<String> names, List<Role> roles, boolean granted) -> {
                for (String name : names) {
                    User old = existing(name);
                    List<Role> held = rolesWhere(
                            role -> roles.contains(role) ? granted : old.roles().contains(role));
                    next.put(name, old.withRoles(held, underOwners));
                }
            }
        }
        Set<Long> ids = next.values().stream().map(User::id).collect(Collectors.toSet());
        nextLimits.removeIf(limit -> !Grantees.isFixed(limit.user()) && !ids.contains(limit.user()));
        nextDefaults.removeIf(setting -> !Grantees.isFixed(setting.grantee()) && !ids.contains(setting.grantee()));
        nextSignOuts.keySet().removeIf(user -> user != Grantees.BUILT_IN && !ids.contains(user));
        next.replaceAll((_, user) -> ids.containsAll(user.groups())
                ? user
                : user.withGroups(user.groups().stream().filter(ids::contains)));
        return new Users(
                Collections.unmodifiableMap(next),
                List.copyOf(nextLimits),
                dropped,
                decoyKey,
                Collections.unmodifiableMap(nextSignOuts),
                List.copyOf(nextDefaults),
                directory,
                audit);
    }

    private User joined(User member, List<String> groups, boolean granted) {
        List<Long> ids = groups.stream().map(group -> existing(group).id()).toList();
        if (!granted) {
            return member.withGroups(member.groups().stream().filter(group -> !ids.contains(group)));
        }
        if (ids.stream().anyMatch(group -> Grantees.including(group, this).contains(member.id()))) {
            throw new Refusal(SqlState.INVALID_GRANT, "role \"" + member.name() + "\" would be a member of itself");
        }
        return member.withGroups(Stream.concat(member.groups().stream(), ids.stream()));
    }

    private User existing(String name) {
        return find(name)
                .orElseThrow(() -> new Refusal(SqlState.UNDEFINED_OBJECT, "user \"" + name + "\" does not exist"));
    }

    private static List<Role> rolesWhere(Predicate<Role> held) {
        return Stream.of(Role.values()).filter(held).toList();
    }
}
