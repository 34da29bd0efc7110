package dev.tideline.acceptance.manual;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/** A page's text, without its blocks of code. */
record MarkdownPage(Path file, String prose) {
    private static final Pattern LINK = Pattern.compile("]\\((?!https?:)([^)\\s]+)\\)");
    private static final Pattern HEADING = Pattern.compile("^#+ (.*)", Pattern.MULTILINE);

    static MarkdownPage read(Path file) throws IOException {
        return new MarkdownPage(file, Files.readString(file).replaceAll("(?s)```.*?```", ""));
    }

    /** The links whose file or heading is missing. */
    List<String> brokenLinks() throws IOException {
        List<String> broken = new ArrayList<>();
        for (var links = LINK.matcher(prose.replaceAll("`[^`\n]*`", "")); links.find(); ) {
            String[] parts = links.group(1).split("#", 2);
            Path target = parts[0].isEmpty() ? file : file.resolveSibling(parts[0]);
            if (Files.notExists(target) || (parts.length == 2 && !read(target).hasAnchor(parts[1]))) {
                broken.add(file + ": " + links.group(1));
            }
        }
        return broken;
    }

    private boolean hasAnchor(String anchor) {
        return HEADING.matcher(prose)
                .results()
                .map(heading -> heading.group(1)
                        .toLowerCase(Locale.ROOT)
                        .replaceAll("[^\\w -]", "")
                        .replace(' ', '-'))
                .anyMatch(anchor::equals);
    }
}
