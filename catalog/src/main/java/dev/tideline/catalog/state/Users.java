package dev.tideline.catalog.state;

import dev.tideline.catalog.state.User.Role;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** All users, by name, and the rules for changing them. */
public record Users(Map<String, User> byName) {
    static final Users NONE = new Users(Map.of());

    public sealed interface Change {}

    public record Create(String name, Optional<String> verifier, List<Role> roles) implements Change {}

    public record Drop(List<String> names, boolean ifExists) implements Change {}

    public record SetPassword(String name, Optional<String> verifier) implements Change {}

    /** A revocation, unless {@code granted}. */
    public record Grant(List<String> names, List<Role> roles, boolean granted) implements Change {}

    public Optional<User> find(String name) {
        return Optional.ofNullable(byName.get(name));
    }

    Users apply(Change change, long version) {
        Map<String, User> next = new TreeMap<>(byName);
        switch (change) {
            case Create(String name, Optional<String> verifier, List<Role> roles) -> {
                if (next.put(name, new User(version, name, verifier, rolesWhere(roles::contains))) != null) {
                    throw new SqlException(SqlState.DUPLICATE_OBJECT, "user \"" + name + "\" already exists");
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
        return new Users(Collections.unmodifiableMap(next));
    }

    private User existing(String name) {
        return find(name)
                .orElseThrow(() -> new SqlException(SqlState.UNDEFINED_OBJECT, "user \"" + name + "\" does not exist"));
    }

    private static List<Role> rolesWhere(Predicate<Role> held) {
        return Stream.of(Role.values()).filter(held).toList();
    }
}
