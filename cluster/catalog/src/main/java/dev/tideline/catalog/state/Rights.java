package dev.tideline.catalog.state;

import dev.tideline.catalog.state.User.Role;
import dev.tideline.columns.SqlState;
import java.util.Comparator;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Who asks for something, and what they must be to get it.
 *
 * @param id tells the user from any later one of that name
 * @param role empty if it is enough to be a user
 */
public record Rights(String user, long id, Optional<Role> role) {
    /** The built-in admin's, who is in no catalog and may do anything. */
    public static final Rights OPERATOR = new Rights("", 0, Optional.empty());

    /** What one user needs for both of two things. */
    public Rights and(Rights more) {
        return new Rights(
                more.user,
                more.id,
                Stream.concat(role.stream(), more.role.stream()).max(Comparator.naturalOrder()));
    }

    /** Throws a {@link Refusal} unless these users include this one, with the role. */
    public void check(Users users) {
        if (equals(OPERATOR)) {
            return;
        }
        User found = users.find(user).filter(named -> named.id() == id).orElseThrow(() -> denied("has been dropped"));
        if (role.isPresent() && !found.has(role.get())) {
            throw denied("needs the role " + role.get().name().toLowerCase(Locale.ROOT));
        }
    }

    private Refusal denied(String why) {
        return new Refusal(SqlState.NO_PRIVILEGE, "permission denied: user \"" + user + "\" " + why);
    }
}
