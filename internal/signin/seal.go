package signin

import (
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/json"
	"strings"

	"github.com/go-jose/go-jose/v4"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
)

// A person with several roles chooses one in a second call, which may reach another node, and by then their code is spent.
// If the ID token alone would not sign them in, the first node seals it together with what the code proved.
// The ID token is verified again, so a sealed one lasts no longer than a bare one.

const sealedPrefix = "sealed."

// sealed says that the provider gave an ID token in exchange for a code, and what else it told of the person.
type sealed struct {
	IDToken string   `json:"id_token"`
	Person  string   `json:"person"`
	Groups  []string `json:"groups"`
}

func (p *Provider) sealingKey() ([]byte, error) {
	return hkdf.Key(sha256.New, []byte(p.secrets.Cluster), nil, "shardlog sign-in", sha256.Size)
}

// ProofForChoice returns what a client sends as "id_token" to sign the same person in, as a member of some of their groups.
func (p *Provider) ProofForChoice(who Identity, groups []string) (string, error) {
	if who.tokenSuffices {
		return who.idToken, nil
	}
	key, err := p.sealingKey()
	if err != nil {
		return "", err
	}
	signer, err := jose.NewSigner(jose.SigningKey{Algorithm: jose.HS256, Key: key}, nil)
	if err != nil {
		return "", err
	}
	payload, _ := json.Marshal(sealed{who.idToken, who.Person, groups}) // strings always encode
	signed, err := signer.Sign(payload)
	if err != nil {
		return "", err
	}
	compact, err := signed.CompactSerialize()
	return sealedPrefix + compact, err
}

// unseal returns nil for a bare ID token.
func (p *Provider) unseal(proof string) (*sealed, error) {
	compact, isSealed := strings.CutPrefix(proof, sealedPrefix)
	if !isSealed {
		return nil, nil
	}
	key, err := p.sealingKey()
	if err != nil {
		return nil, err
	}
	var content sealed
	if signed, err := jose.ParseSignedCompact(compact, []jose.SignatureAlgorithm{jose.HS256}); err == nil {
		if payload, err := signed.Verify(key); err == nil && json.Unmarshal(payload, &content) == nil {
			return &content, nil
		}
	}
	return nil, apierr.New(apierr.Unauthorized, "the ID token is not accepted: this cluster did not seal it")
}
