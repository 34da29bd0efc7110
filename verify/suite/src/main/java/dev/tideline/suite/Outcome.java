package dev.tideline.suite;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import org.w3c.dom.Element;
import org.w3c.dom.NodeList;
import org.xml.sax.SAXException;

/**
 * What became of a class's tests. Each failed or skipped test is a line: its name and the reason.
 *
 * @param setting how busy the machine was meanwhile
 */
record Outcome(
        TestClass test,
        Duration took,
        Path log,
        String setting,
        int passed,
        List<String> failed,
        List<String> skipped) {
    private static final List<String> ENGINES = List.of("junit-jupiter", "jqwik");
    private static final int REASON_HEAD_LENGTH = 500;
    private static final int REASON_TAIL_LENGTH = 1500;
    private static final Pattern STACK_FRAME = Pattern.compile("(?m)^\\t+(at |\\.\\.\\. \\d+ more).*$");

    /**
     * Reads the reports beside the log. Each engine writes its own as it finishes, so a JVM that ended early has failed,
     * whatever its exit code.
     */
    static Outcome read(TestClass test, Duration took, Path log, String setting, int exitCode) {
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
        return new Outcome(test, took, log, setting, passed, failed, skipped);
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
                .map(reason -> testCase.getAttribute("name") + ": " + shortened(reason.getTextContent()))
                .toList();
    }

    /** The messages of an exception and its causes. A long one mostly says what was expected first, and what broke last. */
    private static String shortened(String trace) {
        String reason = STACK_FRAME.matcher(trace).replaceAll("").strip().replaceAll("\\s+", " ");
        return reason.length() <= REASON_HEAD_LENGTH + REASON_TAIL_LENGTH
                ? reason
                : reason.substring(0, REASON_HEAD_LENGTH) + " [...] "
                        + reason.substring(reason.length() - REASON_TAIL_LENGTH);
    }

    private static Stream<Element> descendants(Element parent, String tag) {
        NodeList nodes = parent.getElementsByTagName(tag);
        return IntStream.range(0, nodes.getLength()).mapToObj(i -> (Element) nodes.item(i));
    }
}
