package dev.tideline.server.system;

import dev.tideline.catalog.state.Policy;
import dev.tideline.catalog.state.StoredView;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rows of pg_policy. A condition is shown so that it means for its reader, now, what it means. pg_dump relies on that. */
final class ListedPolicies {
    record Listed(
            long oid,
            long table,
            Policy policy,
            List<Long> roles,
            @Nullable String using,
            @Nullable String check) {}

    private ListedPolicies() {}

    static Stream<Listed> all(Viewer viewer) {
        Oids oids = new Oids();
        VisibleRoles roles = viewer.objects().roles();
        return viewer.objects()
                .relations()
                .flatMap(table -> table.details().guards().policies().stream()
                        .map(policy -> new Listed(
                                oids.next((table.oid() + " " + policy.name()).hashCode()),
                                table.oid(),
                                policy,
                                policy.grantees().stream()
                                        .filter(roles::exists)
                                        .map(roles::oidOf)
                                        .toList(),
                                text(policy.using(), viewer),
                                text(policy.check(), viewer))))
                // Its users were dropped while its table was. No statement makes a policy for nobody.
                .filter(listed -> !listed.roles().isEmpty() || !viewer.isDumping());
    }

    static CatalogRows<?> rows(Viewer viewer) {
        return CatalogRows.of(all(viewer))
                .with("oid", Listed::oid)
                .with("polname", listed -> listed.policy().name())
                .with("polrelid", Listed::table)
                .with(
                        "polcmd",
                        listed -> listed.policy()
                                .command()
                                .map(command -> String.valueOf(VisibleRoles.letter(command)))
                                .orElse("*"))
                .with("polpermissive", listed -> listed.policy().isPermissive())
                .with("polroles", Listed::roles)
                .with("polqual", Listed::using)
                .with("polwithcheck", Listed::check);
    }

    private static @Nullable String text(Optional<StoredView> condition, Viewer viewer) {
        return condition
                .map(stored -> new ViewDefinition(stored, viewer).condition())
                .orElse(null);
    }
}
