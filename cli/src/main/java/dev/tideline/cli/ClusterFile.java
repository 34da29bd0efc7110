package dev.tideline.cli;

import dev.tideline.cli.LocalCluster.Settings;
import dev.tideline.columns.DurableFiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Properties;

/**
 * What a local cluster's folder remembers between commands.
 *
 * @param seeds how many nodes founded the cluster; any others joined later
 */
record ClusterFile(Settings settings, int seeds) {
    private static final String NAME = "cluster.properties";

    static Optional<ClusterFile> read(Path directory) {
        try (InputStream in = Files.newInputStream(directory.resolve(NAME))) {
            Properties properties = new Properties();
            properties.load(in);
            Settings settings = new Settings(
                    Integer.parseInt(properties.getProperty("nodes")),
                    Integer.parseInt(properties.getProperty("port")),
                    properties.getProperty("memory"),
                    Integer.parseInt(properties.getProperty("cores")),
                    Integer.parseInt(properties.getProperty("firstCpu")));
            return Optional.of(new ClusterFile(
                    settings, Integer.parseInt(properties.getProperty("seeds", "" + settings.nodes()))));
        } catch (NoSuchFileException e) {
            return Optional.empty();
        } catch (NumberFormatException e) {
            throw new IllegalStateException(
                    "%s is damaged. Delete it, and run up with the --nodes and --port that the cluster was founded with."
                            .formatted(directory.resolve(NAME)),
                    e);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** In one step, since two commands may be restarting two nodes at once. */
    void write(Path directory) {
        Properties properties = new Properties();
        properties.setProperty("nodes", Integer.toString(settings.nodes()));
        properties.setProperty("port", Integer.toString(settings.port()));
        properties.setProperty("memory", settings.memory());
        properties.setProperty("cores", Integer.toString(settings.cores()));
        properties.setProperty("firstCpu", Integer.toString(settings.firstCpu()));
        properties.setProperty("seeds", Integer.toString(seeds));
        try {
            StringWriter text = new StringWriter();
            properties.store(text, "A local Tideline cluster");
            DurableFiles.replace(
                    DurableFiles.createFolders(directory).resolve(NAME),
                    text.toString().lines().toList());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
