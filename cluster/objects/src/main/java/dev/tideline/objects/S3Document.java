package dev.tideline.objects;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import org.w3c.dom.Element;
import org.w3c.dom.NodeList;
import org.xml.sax.SAXException;

/** An element of the XML that S3 answers with. */
record S3Document(Element element) {
    static S3Document parse(byte[] bytes) throws IOException {
        try {
            DocumentBuilderFactory factory = DocumentBuilderFactory.newDefaultInstance();
            factory.setFeature("http://apache.org/xml/features/disallow-doctype-decl", true);
            return new S3Document(factory.newDocumentBuilder()
                    .parse(new ByteArrayInputStream(bytes))
                    .getDocumentElement());
        } catch (ParserConfigurationException | SAXException e) {
            throw new IOException("The endpoint did not answer as S3 does", e);
        }
    }

    List<S3Document> all(String name) {
        NodeList found = element.getElementsByTagName(name);
        return IntStream.range(0, found.getLength())
                .mapToObj(index -> new S3Document((Element) found.item(index)))
                .toList();
    }

    Optional<String> find(String name) {
        return all(name).stream().findFirst().map(found -> found.element.getTextContent());
    }

    String text(String name) throws IOException {
        return find(name)
                .orElseThrow(() -> new IOException("S3's answer has no " + name
                        + find("Code").map(": "::concat).orElse("")));
    }
}
