package dev.tideline.catalog.state;

import dev.tideline.catalog.state.User.Role;
import dev.tideline.columns.SqlState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** All users, by name, the limits on their queries, and the rules for changing them. */
public record Users(Map<String, User> byName, List<Limit> limits) {
    static final Users NONE = new Users(Map.of(), List.of());

    public sealed interface Change {}

    public record Create(String name, Optional<String> verifier, List<Role> roles) implements Change {}

    public record Drop(List<String> names, boolean ifExists) implements Change {}

    public record SetPassword(String name, Optional<String> verifier) implements Change {}

    /** A revocation, unless {@code granted}. */
    public record Grant(List<String> names, List<Role> roles, boolean granted) implements Change {}

    /** Without a name it is for everyone, and without a value it goes back to the default. */
    public record SetLimit(Limit.Kind kind, Optional<String> name, Optional<Integer> value) implements Change {}

    public int seats() {
        return limit(Limit.Kind.SEATS, Limit.EVERYONE);
    }

    public int limit(Limit.Kind kind, long user) {
        return limits.stream()
                .filter(limit -> limit.kind() == kind && (limit.user() == user || limit.user() == Limit.EVERYONE))
                .max(Comparator.comparingLong(Limit::user))
                .map(Limit::value)
                .orElse(kind.initial);
    }

    public Optional<User> find(String name) {
        return Optional.ofNullable(byName.get(name));
    }

    Users apply(Change change, long newId) {
        Map<String, User> next = new TreeMap<>(byName);
        List<Limit> nextLimits = new ArrayList<>(limits);
        switch (change) {
            case SetLimit(Limit.Kind kind, Optional<String> name, Optional<Integer> value) -> {
                long user = name.map(given -> existing(given).id()).orElse(Limit.EVERYONE);
                nextLimits.removeIf(limit -> limit.kind() == kind && limit.user() == user);
                value.ifPresent(most -> nextLimits.add(new Limit(kind, user, Math.max(most, 0))));
            }
            case Create(String name, Optional<String> verifier, List<Role> roles) -> {
                if (next.put(name, new User(newId, name, verifier, rolesWhere(roles::contains))) != null) {
                    throw new Refusal(SqlState.DUPLICATE_OBJECT, "user \"" + name + "\" already exists");
                }
            }
            case Drop(List<String> names, boolean ifExists) ->
                names.forEach(
                        name -> next.remove(ifExists ? name : existing(name).name()));
            case SetPassword(String name, Optional<String> verifier) ->
                next.put(
                        name,
                        new User(
                                existing(name).id(),
                                name,
                                verifier,
                                existing(name).roles()));
            case Grant(List<String> names, List<Role> roles, boolean granted) -> {
                for (String name : names) {
                    User old = existing(name);
                    List<Role> held = rolesWhere(
                            role -> roles.contains(role) ? granted : old.roles().contains(role));
                    next.put(name, new User(old.id(), name, old.verifier(), held));
                }
            }
        }
        Set<Long> ids = next.values().stream().map(User::id).collect(Collectors.toSet());
        nextLimits.removeIf(limit -> limit.user() != Limit.EVERYONE && !ids.contains(limit.user()));
        return new Users(Collections.unmodifiableMap(next), List.copyOf(nextLimits));
    }

    private User existing(String name) {
        return find(name)
                .orElseThrow(() -> new Refusal(SqlState.UNDEFINED_OBJECT, "user \"" + name + "\" does not exist"));
    }

    private static List<Role> rolesWhere(Predicate<Role> held) {
        return Stream.of(Role.values()).filter(held).toList();
    }
}
