package dev.tideline.catalog.state;

import dev.tideline.columns.SqlState;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** The rules for users and groups that come from the {@link CompanyDirectory}. Each gives the users that it changes. */
record DirectoryRules(Users users) {
    /** A person has no password here, since that would outlast their leaving. */
    User link(User user, Optional<Profile.DirectoryEntry> entry) {
        User linked = user.withGroups(users.groupsOf(user))
                .withProfile(user.attributes().withEntry(entry));
        return entry.isPresent() ? linked.withVerifier(Optional.empty()) : linked;
    }

    /**
     * Whoever is in none of the linked groups has left. Their other groups and their grants stay, should they come back. So do their
     * last linked groups, with whose rights their views read.
     */
    User follow(Users.FollowDirectory found, long newId) {
        User old = users.find(found.name()).orElseGet(() -> {
            Refusal.require(found.mayBeNew() && !found.groups().isEmpty(), "the user has been dropped");
            return link(
                    new User(newId, found.name(), Optional.empty(), List.of()),
                    Optional.of(new Profile.Person("", false)));
        });
        if (old.attributes()
                .person()
                .filter(person ->
                        person.identity().isEmpty() || person.identity().equals(found.identity()))
                .isEmpty()) {
            throw new Refusal(
                    SqlState.INVALID_AUTHORIZATION,
                    "The user \"%s\" is not this person of the directory. An admin can drop it, or ALTER it FROM DIRECTORY."
                            .formatted(found.name()));
        }
        Set<Long> linked = users.directoryGroups().keySet();
        List<Long> joined = found.groups().stream()
                .filter(linked::contains)
                .filter(group -> !Grantees.including(group, users).contains(old.id()))
                .toList();
        return old.withGroups(
                        joined.isEmpty() && found.keepsLastGroups()
                                ? old.groups().stream()
                                : Stream.concat(unlinkedGroups(old), joined.stream()))
                .withProfile(old.attributes()
                        .withEntry(Optional.of(new Profile.Person(found.identity(), joined.isEmpty()))));
    }

    Stream<Long> unlinkedGroups(User user) {
        Set<Long> linked = users.directoryGroups().keySet();
        return user.groups().stream().filter(group -> !linked.contains(group));
    }
}
