# A replaced token could request the reload of an invalid file

- **Found by:** An independent model that tested the clients.
- **Symptom:** After `api_token_file` had changed, the token at the old path got 422 with the file's error, instead of 401.
- **Cause:** Without a valid file, the check for the next token used the path of the start.
- **Fix:** It uses the path of the last accepted reload.
- **Cost:** None.
- **Test:** `tokens::token_at_a_previous_path_cannot_request_the_reload_of_an_invalid_file` in the `gateway` tests.
