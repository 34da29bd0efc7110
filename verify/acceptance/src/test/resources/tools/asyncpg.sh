/usr/bin/python3 - <<'END'
import asyncio, asyncpg, os
async def main():
    async with asyncpg.create_pool(os.environ["URL"], min_size=1, max_size=1) as pool:
        assert await pool.fetchval("SELECT count(*) FROM trips") == 2
        assert await pool.fetchval("SELECT array_agg(charge) FROM trips WHERE id = any($1::bigint[])", [2, 3]) == [20]
asyncio.run(main())
END
