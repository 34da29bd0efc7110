package dev.tideline.acceptance.console;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.WindowType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.interactions.Actions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** The console in a headless Chromium. Its pictures are left in target/screenshots. */
final class Page implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofSeconds(90);

    static final Path DOWNLOADS =
            Path.of("target", "downloads-" + ProcessHandle.current().pid()).toAbsolutePath();

    private final ChromeDriver browser;

    Page() {
        ChromeOptions options = new ChromeOptions()
                .setBinary(onPath("chromium"))
                .addArguments(
                        "--headless",
                        "--window-size=1440,1040",
                        "--disable-gpu",
                        "--disable-quic",
                        "--disable-dev-shm-usage",
                        "--no-first-run",
                        "--disable-background-networking",
                        "--disable-component-update",
                        "--disable-sync");
        if (System.getProperty("user.name").equals("root")) {
            options.addArguments("--no-sandbox");
        }
        options.setExperimentalOption("prefs", Map.of("download.default_directory", DOWNLOADS.toString()));
        // A secured cluster signs its own certificates.
        options.setAcceptInsecureCerts(true);
        browser = new ChromeDriver(
                new ChromeDriverService.Builder()
                        .usingDriverExecutable(onPath("chromedriver"))
                        .build(),
                options);
    }

    /** Signs in with the address's name and password, if the page asks for them. */
    void open(String url) {
        String login = URI.create(url).getUserInfo();
        browser.get("about:blank");
        browser.get(url.replaceFirst("//[^/@]*@", "//"));
        await("#sign-in:not([hidden]), #self", "n");
        if (count("#sign-in:not([hidden])") > 0) {
            signIn(login.split(":", 2)[0], login.split(":", 2)[1]);
            await("#self", "on node");
            assertThat(complaints()).allMatch(complaint -> complaint.matches(".*(status of 4(01|10)|/favicon).*"));
        }
    }

    void signIn(String user, String password) {
        await("#sign-in:not([hidden]):not([inert])", "Sign in");
        type("#user", user);
        type("#password", password + Keys.ENTER);
    }

    /** Returns the tab that was in front. */
    String openInNewTab(String url) {
        String before = browser.getWindowHandle();
        browser.switchTo().newWindow(WindowType.TAB);
        open(url);
        return before;
    }

    void showTab(String tab) {
        browser.switchTo().window(tab);
    }

    /** For a page that may not open. */
    void goTo(String url) {
        browser.get(url);
    }

    void type(String selector, String text) {
        WebElement field = browser.findElement(By.cssSelector(selector));
        field.clear();
        field.sendKeys(text);
    }

    void press(CharSequence keys) {
        new Actions(browser).sendKeys(keys).perform();
    }

    /** Zero gives the window's own width back. */
    void narrowTo(int width) {
        browser.executeCdpCommand(
                "Emulation.setDeviceMetricsOverride",
                Map.of("width", width, "height", 0, "deviceScaleFactor", 0, "mobile", false));
    }

    void click(String selector) {
        browser.findElement(By.cssSelector(selector)).click();
    }

    void pointAt(String selector) {
        List<?> centre = (List<?>) script("""
                const box = document.querySelector(arguments[0]).getBoundingClientRect();
                return [box.x + box.width / 2, box.y + box.height / 2]""", selector);
        new Actions(browser)
                .moveToLocation(((Number) centre.get(0)).intValue(), ((Number) centre.get(1)).intValue())
                .perform();
    }

    void clickWherePointed() {
        new Actions(browser).click().perform();
    }

    void run(String sql) {
        type("#sql", sql);
        click("#run");
    }

    /** Of each element that matches, read in one go because the page keeps changing. */
    List<String> texts(String selector) {
        List<?> texts = (List<?>)
                script("return [...document.querySelectorAll(arguments[0])].map(each => each.textContent)", selector);
        return texts.stream().map(String.class::cast).toList();
    }

    String text(String selector) {
        return String.join("\n", texts(selector));
    }

    int count(String selector) {
        return texts(selector).size();
    }

    void await(String selector, String text) {
        long end = System.nanoTime() + PATIENCE.toNanos();
        while (!text(selector).contains(text) && System.nanoTime() < end) {
            LockSupport.parkNanos(Duration.ofMillis(30).toNanos());
        }
        assertThat(text(selector))
                .as(() -> selector + ", beside " + text("#status, #messages"))
                .contains(text);
    }

    Object script(String script, Object... arguments) {
        return browser.executeScript(script, arguments);
    }

    /** Script errors, refused requests and breaches of the content policy since it was last asked. */
    List<String> complaints() {
        return browser.manage().logs().get(LogType.BROWSER).getAll().stream()
                .map(LogEntry::getMessage)
                .toList();
    }

    void photograph(String name) throws IOException {
        Path folder = Files.createDirectories(Path.of("target", "screenshots"));
        Files.write(folder.resolve(name + ".png"), browser.getScreenshotAs(OutputType.BYTES));
    }

    @Override
    public void close() {
        browser.quit();
    }

    private static File onPath(String program) {
        return Stream.of(System.getenv("PATH").split(File.pathSeparator))
                .map(folder -> new File(folder, program))
                .filter(File::canExecute)
                .findFirst()
                .orElseThrow(() -> new IllegalStateException(program + " is missing. ./tideline test installs it."));
    }
}
