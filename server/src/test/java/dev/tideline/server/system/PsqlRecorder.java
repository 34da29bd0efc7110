package dev.tideline.server.system;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;

/**
 * Adds a version of psql to {@code psql-fingerprints.txt}. Run it from the repository's root, with a psql command as its
 * arguments. That must reach PostgreSQL 15, the version that we report, in a database with a table t and a view v.
 */
final class PsqlRecorder {
    private static final Path FILE =
            Path.of("server/src/main/resources/dev/tideline/server/system/psql-fingerprints.txt");
    private static final Pattern ECHOED = Pattern.compile("(?s)\\* QUERY \\*+/?\n(.*?)\n/?\\*{10}");
    private static final List<String> NAMES = List.of("", "t", "v", "*", "public.t", "public.*", "*.t", "*.*");

    private PsqlRecorder() {}

    static void main(String[] psql) throws IOException {
        List<String> commands = new ArrayList<>();
        for (String plus : List.of("", "+")) {
            for (String listing :
                    List.of("dt", "dv", "di", "dm", "ds", "dE", "dtv", "dti", "dtS", "dvS", "diS", "df")) {
                NAMES.forEach(name -> commands.add(listing + plus + " " + name));
            }
            List.of("", "t", "v", "public.t", "public.*", "*.t").forEach(name -> commands.add("d" + plus + " " + name));
            List.of("dS", "dn", "dnS", "l", "du", "duS").forEach(listing -> commands.add(listing + plus));
            commands.add("du" + plus + " t");
        }
        Set<String> fingerprints = new TreeSet<>(Files.readAllLines(FILE));
        fingerprints.addAll(fingerprints(psql, commands));
        for (String all : List.of("d *", "d *.*")) {
            // What follows the search for names is about PostgreSQL's own tables and indexes.
            fingerprints.add(fingerprints(psql, List.of(all)).getFirst());
        }
        Files.write(FILE, fingerprints);
    }

    private static List<String> fingerprints(String[] psql, List<String> commands) throws IOException {
        List<String> arguments = new ArrayList<>(List.of(psql));
        arguments.addAll(List.of("--no-psqlrc", "--echo-hidden"));
        commands.forEach(command -> arguments.add("--command=\\" + command));
        Process process =
                new ProcessBuilder(arguments).redirectErrorStream(true).start();
        return ECHOED.matcher(new String(process.getInputStream().readAllBytes(), UTF_8))
                .results()
                .map(query -> PsqlFingerprints.of(query.group(1)))
                .toList();
    }
}
