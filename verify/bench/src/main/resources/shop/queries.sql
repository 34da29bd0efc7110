-- A second mix, unlike the freight one, to show whether a gain is general. The labels mean the same.

-- name: filter_one_order  weight: 10  waits: streams  kind: filter
SELECT email, placed, channel FROM orders WHERE order_code = 'order-${shipment}';

-- name: slow_pages  weight: 10  waits: streams  kind: filter
SELECT visit_code, page FROM visits WHERE page LIKE '%/${100..999}' AND millis > ${200..400};

-- name: top_pages  weight: 10  waits: barrier  kind: groups
SELECT page, COUNT(*) AS views FROM visits WHERE millis > ${20..30} GROUP BY page ORDER BY views DESC, page LIMIT 25;

-- name: largest_orders  weight: 8  waits: barrier  kind: groups
SELECT order_code, SUM(quantity * price) AS total FROM order_lines WHERE quantity < ${10..20}
GROUP BY order_code ORDER BY total DESC, order_code LIMIT 10;

-- name: deep_discounts  weight: 8  waits: sealed  kind: groups
SELECT sku, MAX(discount) AS deepest FROM order_lines WHERE quantity > ${1..8} GROUP BY sku HAVING COUNT(*) > 50;

-- name: orders_per_shopper  weight: 8  waits: barrier  kind: groups
SELECT placed_orders, COUNT(*) AS shoppers FROM (
  SELECT email, COUNT(*) AS placed_orders FROM orders WHERE placed >= DATE '2026-01-${10..28}' GROUP BY email) counts
GROUP BY placed_orders;

-- name: visitors_by_country  weight: 8  waits: barrier  kind: distinct
SELECT country, COUNT(DISTINCT email) AS visitors FROM visits WHERE millis < ${60..90} GROUP BY country;

-- name: frustrated_visitors  weight: 8  waits: streams  kind: distinct
SELECT DISTINCT email FROM visits WHERE millis > ${1000..3000};

-- name: revenue_by_category  weight: 8  waits: barrier  kind: join
SELECT p.category, SUM(l.price) AS revenue FROM order_lines l JOIN products p ON p.sku = l.sku
WHERE l.quantity > ${0..3} GROUP BY p.category;

-- name: discount_by_channel  weight: 8  waits: barrier  kind: join
SELECT o.channel, AVG(l.discount) AS mean, COUNT(*) AS lines FROM order_lines l JOIN orders o ON o.order_code = l.order_code
WHERE l.quantity < ${10..20} GROUP BY o.channel;

-- name: top_cities  weight: 7  waits: barrier  kind: join
SELECT s.city, SUM(l.price) AS revenue FROM order_lines l
JOIN orders o ON o.order_code = l.order_code JOIN shoppers s ON s.email = o.email
WHERE o.placed >= DATE '${date}' AND o.placed < DATE '${date}' + INTERVAL '7' DAY
GROUP BY s.city ORDER BY revenue DESC, s.city LIMIT 10;

-- name: never_ordered  weight: 7  waits: barrier  kind: join
SELECT s.age, COUNT(*) AS shoppers FROM shoppers s
WHERE NOT EXISTS (SELECT 1 FROM orders o WHERE o.email = s.email AND o.placed >= DATE '2026-01-${10..28}')
GROUP BY s.age;
