"""A page in real Chromium."""

import shutil

import pytest
from playwright.async_api import async_playwright

CHROMIUM = shutil.which("chromium") or shutil.which("chromium-browser")


@pytest.fixture
async def page():
    """Fails the test on any script error, or anything that the page's policy blocks."""
    if not CHROMIUM:
        pytest.skip("needs Chromium")
    errors = []
    async with async_playwright() as playwright:
        browser = await playwright.chromium.launch(
            executable_path=CHROMIUM, args=["--disable-gpu", "--disable-quic"]
        )
        page = await browser.new_page()
        page.on("pageerror", errors.append)
        page.on(
            "console", lambda message: "Content Security Policy" in message.text and errors.append(message)
        )
        yield page
        await browser.close()
    assert errors == []
