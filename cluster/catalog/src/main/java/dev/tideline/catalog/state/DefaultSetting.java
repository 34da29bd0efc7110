package dev.tideline.catalog.state;

import dev.tideline.columns.Since;

/**
 * The value with which a setting starts in new sessions.
 *
 * @param grantee one of {@link Grantees}
 * @param isOwn whether the grantee set it for itself, so that it never reaches a member
 */
public record DefaultSetting(
        long grantee, String name, String value, @Since(14) boolean isOwn) {}
