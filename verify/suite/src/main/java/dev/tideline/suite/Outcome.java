package dev.tideline.suite;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import org.w3c.dom.Element;
import org.w3c.dom.NodeList;
import org.xml.sax.SAXException;

/** What became of a class's tests. Each failed or skipped test is a line: its name and the reason. */
record Outcome(TestClass test, Duration took, Path log, int passed, List<String> failed, List<String> skipped) {
    private static final List<String> ENGINES = List.of("junit-jupiter", "jqwik");
    private static final int MAX_REASON_LENGTH = 200;

    /**
     * Reads the reports beside the log. Each engine writes its own as it finishes, so a JVM that ended early has failed,
     * whatever its exit code.
     */
    static Outcome read(TestClass test, Duration took, Path log, int exitCode) {
        int passed = 0;
        List<String> failed = new ArrayList<>();
        List<String> skipped = new ArrayList<>();
        try {
            for (String engine : ENGINES) {
                for (Element testCase : testCases(log.resolveSibling("TEST-" + engine + ".xml"))) {
                    List<String> failures = reasons(testCase, "failure", "error");
                    List<String> skips = reasons(testCase, "skipped");
                    if (!failures.isEmpty()) {
                        failed.add(failures.getFirst());
                    } else if (!skips.isEmpty()) {
                        skipped.add(skips.getFirst());
                    } else {
                        passed++;
                    }
                }
            }
        } catch (IOException | SAXException | ParserConfigurationException _) {
            failed.add("its JVM ended with code " + exitCode + " before it had reported on every test");
        }
        if (exitCode != 0 && failed.isEmpty()) {
            failed.add("its JVM ended with code " + exitCode);
        }
        if (test.method().isPresent() && passed == 0 && failed.isEmpty() && skipped.isEmpty()) {
            failed.add("it has no test " + test.method().get() + ", or that test needs --long");
        }
        return new Outcome(test, took, log, passed, failed, skipped);
    }

    boolean ranNothing() {
        return passed == 0 && failed.isEmpty() && skipped.isEmpty();
    }

    private static List<Element> testCases(Path report) throws IOException, SAXException, ParserConfigurationException {
        var document = DocumentBuilderFactory.newInstance().newDocumentBuilder().parse(report.toFile());
        return descendants(document.getDocumentElement(), "testcase").toList();
    }

    private static List<String> reasons(Element testCase, String... tags) {
        return Stream.of(tags)
                .flatMap(tag -> descendants(testCase, tag))
                .map(reason ->
                        reason.getTextContent().split("\tat ", 2)[0].strip().replaceAll("\\s+", " "))
                .map(reason -> testCase.getAttribute("name") + ": "
                        + reason.substring(0, Math.min(reason.length(), MAX_REASON_LENGTH)))
                .toList();
    }

    private static Stream<Element> descendants(Element parent, String tag) {
        NodeList nodes = parent.getElementsByTagName(tag);
        return IntStream.range(0, nodes.getLength()).mapToObj(i -> (Element) nodes.item(i));
    }
}
