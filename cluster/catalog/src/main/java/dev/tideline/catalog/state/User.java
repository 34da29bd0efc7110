package dev.tideline.catalog.state;

import java.util.List;
import java.util.Optional;

/**
 * Someone who may log in.
 *
 * @param id never reused, so a name that is used again is someone else's
 * @param verifier what is kept of the password. The catalog does not read it. Without one, nobody can log in
 * @param roles in the order of {@link Role}
 */
public record User(long id, String name, Optional<String> verifier, List<Role> roles) {
    /** Each includes those before it. */
    public enum Role {
        READER,
        WRITER,
        ADMIN
    }

    public boolean has(Role needed) {
        return roles.stream().anyMatch(role -> role.compareTo(needed) >= 0);
    }
}
